package muster.proof.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.proof.TestCluster;
import muster.proof.TestLog;
import muster.proof.file.Label;
import muster.proof.file.Proof;
import muster.proof.file.Witness;

/** A small cluster in which u0 has written five records, u1 two and u2 none. */
public abstract class CheckerCase {
  // The checker compares queries and answers by their bytes, and leaves their meaning to an audit.
  protected static final byte[] QUERY = {1};
  protected static final byte[] ANSWER = {2};
  protected static final byte[] OTHER_ANSWER = {3};

  protected final TestCluster cluster = TestCluster.small();
  protected final Checker checker = new Checker(cluster.id);
  protected final TestLog roster = cluster.rosterLog;
  protected final TestLog u0 = cluster.log(0).plus(1, 2, 3, 4, 5);
  protected final TestLog u1 = cluster.log(1).plus(10, 20);
  protected final TestLog u2 = cluster.log(2);
  protected final List<TestLog> logs = List.of(roster, u0, u1, u2);

  protected Verdict check(Proof proof, Label label) {
    return checker.check(cluster.attest(proof, label).toBytes());
  }

  protected Verdict check(List<TestLog> held, List<Witness> witnesses, Label label) {
    return check(cluster.proof(held, witnesses, null), label);
  }

  /**
   * What the witnesses show. On the way, checks that "complete" is valid just if that is enough.
   */
  protected Currency currency(List<TestLog> held, List<Witness> witnesses) {
    Currency currency = valid(check(held, witnesses, Label.PROVISIONAL)).currency();
    assertThat(check(held, witnesses, Label.COMPLETE))
        .isInstanceOf(currency.isShown() ? Verdict.Valid.class : Verdict.Invalid.class);
    return currency;
  }

  protected static Verdict.Valid valid(Verdict verdict) {
    assertThat(verdict).isInstanceOf(Verdict.Valid.class);
    return (Verdict.Valid) verdict;
  }

  protected static String reason(Verdict verdict) {
    assertThat(verdict).isInstanceOf(Verdict.Invalid.class);
    return ((Verdict.Invalid) verdict).reason();
  }
}
