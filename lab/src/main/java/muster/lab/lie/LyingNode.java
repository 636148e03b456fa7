package muster.lab.lie;

import java.util.ArrayList;
import java.util.List;
import muster.lab.scenario.LieMode;
import muster.proof.crypto.Hash;
import muster.proof.file.Confirmation;
import muster.protocol.Moment;
import muster.protocol.node.Effect;
import muster.protocol.node.Event;
import muster.protocol.node.Node;
import muster.protocol.view.HubView;
import muster.protocol.wire.ConfirmMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.InventoryUpdate;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.PeerMessage.Pulled;
import muster.protocol.wire.PeerMessage.Routed;
import muster.protocol.wire.UnitMessage.Append;
import muster.protocol.wire.UnitMessage.AppendParts;
import org.jspecify.annotations.Nullable;

/** The real node, kept from seeing the records that the hub discards, and misquoted. */
final class LyingNode implements Node {
  private final Node real;
  private final Liar liar;
  private final FalseReceipts receipts;
  private final FrozenLogs frozen;
  private final BadHeads badHeads = new BadHeads();
  private @Nullable HubView view;

  LyingNode(Node real, Liar liar) {
    this.real = real;
    this.liar = liar;
    this.receipts = new FalseReceipts(liar);
    this.frozen = new FrozenLogs(liar);
  }

  @Override
  public List<Effect> handle(Event event, Moment now) {
    Lies lies = liar.lies();
    if (view != null) {
      frozen.follow(lies, view.holdings());
    }
    if (discarded(lies, event)) {
      return view != null && lies.has(LieMode.FALSE_ACK)
          ? receipts.confirm(event, view)
          : List.of();
    }
    List<Effect> effects = real.handle(event, now);
    for (Effect effect : effects) {
      if (effect instanceof Effect.Publish publish) {
        view = publish.view();
      }
    }
    badHeads.follow(event);
    if (view != null && lies.has(LieMode.BAD_HEADS)) {
      effects = badHeads.instead(event, effects, view);
    }
    return lies.modes().isEmpty() || view == null ? effects : misquoted(lies, effects, view);
  }

  private static boolean discarded(Lies lies, Event event) {
    return switch (event) {
      case Event.FromPeer(_, Message message) ->
          lies.discards() && (inner(message) instanceof Bundle || inner(message) instanceof Pulled);

      case Event.FromUnit(_, Append append) -> lies.discards() || lies.omits(append.run().unit());
      case Event.FromUnit(_, AppendParts last) ->
          lies.discards() || lies.omits(last.seal().head().unit());
      default -> false;
    };
  }

  private List<Effect> misquoted(Lies lies, List<Effect> effects, HubView truth) {
    List<Effect> told = new ArrayList<>(effects.size());
    for (Effect effect : effects) {
      switch (effect) {
        // It would throw the answers away, so asking would only be a storm.
        case Effect.ToPeer(_, Message message)
            when lies.discards() && inner(message) instanceof Pull -> {}
        case Effect.ToPeer(int hub, Message message) when lies.freezesAny() ->
            told.add(new Effect.ToPeer(hub, forged(message, truth)));
        case Effect.ToPeer(int hub, ConfirmMessage.Confirmed honest)
            when lies.has(LieMode.WRONG_ANSWER) ->
            told.add(new Effect.ToPeer(hub, contradicting(honest, truth.hub())));
        case Effect.Publish(HubView published) when lies.freezesAny() ->
            told.add(new Effect.Publish(frozen.shown(published)));
        default -> told.add(effect);
      }
    }
    return told;
  }

  private Message contradicting(ConfirmMessage.Confirmed honest, int self) {
    Hash other = Hash.of(honest.digest().toArray());
    return new ConfirmMessage.Confirmed(
        honest.id(), other, Confirmation.sign(liar.cluster(), liar.key(), self, other));
  }

  private Message forged(Message message, HubView truth) {
    return switch (message) {
      case InventoryUpdate report when report.inventory().hub() == truth.hub() ->
          frozen.forge(report, truth.holdings());
      case Routed(List<Integer> path, Message inner) -> new Routed(path, forged(inner, truth));
      default -> message;
    };
  }

  private static Message inner(Message message) {
    return message instanceof Routed routed ? routed.message() : message;
  }
}
