package muster.lab.drill;

import java.util.Set;
import java.util.function.UnaryOperator;
import muster.lab.lie.CellLie;
import muster.lab.lie.Liar;
import muster.lab.lie.Lies;
import muster.lab.lie.Miscoding;
import muster.lab.scenario.LieMode;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.protocol.node.Node;
import muster.protocol.wire.Message;
import org.jspecify.annotations.Nullable;

/** How a hub behaves in a drill. All but an honest one refuse bulk reads. */
enum Conduct {
  HONEST,
  WITHHOLDS,
  FIRST_FEW,
  UNDER_HALF,
  WRONG_CELLS,
  WRONG_CODING;

  Node around(Node real) {
    return this == WRONG_CODING ? Miscoding.around(real) : real;
  }

  /** What the hub sends in place of each message; null for nothing. */
  UnaryOperator<@Nullable Message> outgoing(Hash cluster, SigningKey key) {
    Liar liar = new Liar(cluster, key);
    liar.tell(this == HONEST ? Lies.NONE : new Lies(Set.of(LieMode.WITHHOLD), Set.of()));
    UnaryOperator<@Nullable Message> cells =
        switch (this) {
          case FIRST_FEW -> CellLie.FIRST_FEW.teller();
          case UNDER_HALF -> CellLie.UNDER_HALF.teller();
          case WRONG_CELLS -> CellLie.WRONG_CELLS.teller();
          case HONEST, WITHHOLDS, WRONG_CODING -> message -> message;
        };
    return message -> message == null ? null : cells.apply(liar.outgoing(message));
  }
}
