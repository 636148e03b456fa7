package muster.protocol.attach;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import muster.proof.crypto.Hash;
import muster.protocol.sample.StoppingRule;
import muster.protocol.share.Coding;
import muster.protocol.share.Keepers;
import muster.protocol.stripe.Cell;
import muster.protocol.stripe.Certificate.Endorsement;
import muster.protocol.stripe.Stripe;
import muster.protocol.wire.AttachmentMessage.SendCells;

/**
 * Samples one random stripe of an attachment, by the same {@link StoppingRule} as stripes of
 * records. No hub has the whole file, so this is what shows that receipts are still true.
 */
public final class ShareSample {
  /**
   * What was found.
   *
   * @param available whether a lost stripe would have passed no more often than the rule allows
   */
  public record Result(
      Coding coding, int stripe, boolean available, int asked, int passed, int cells) {}

  private final ShareContext context;
  private final Coding coding;
  private final Keepers keepers;
  private final int stripe;
  private final int asked;
  private final Set<Integer> passing = new TreeSet<>();
  private final Consumer<? super Result> then;
  private int stage;
  private int awaited;
  private int cells;

  ShareSample(ShareContext context, Coding coding, Signers signers, Consumer<? super Result> then) {
    this.context = context;
    this.coding = coding;
    this.keepers = signers.keepers();
    this.stripe = context.random.nextInt(coding.stripes());
    signers.receipts().signatures().stream()
        .map(Endorsement::hub)
        .filter(hub -> keepers.columnOf(hub) >= 0)
        .forEach(passing::add);
    this.asked = passing.size();
    this.then = then;
  }

  void advance() {
    StoppingRule rule = StoppingRule.DEFAULT;
    boolean met = stage > 0 && rule.isMet(asked, passing.size(), coding.needed(), stage);
    if (met || passing.size() < coding.needed() || stage == StoppingRule.STAGES) {
      then.accept(new Result(coding, stripe, met, asked, stage == 0 ? 0 : passing.size(), cells));
      return;
    }
    stage++;
    int count =
        rule.samplesBy(asked, coding.needed(), stage)
            - rule.samplesBy(asked, coding.needed(), stage - 1);
    awaited = passing.size();
    passing.forEach(hub -> ask(hub, count));
  }

  private void ask(int hub, int count) {
    Stripe shape = coding.stripe(stripe);
    Hash root = coding.roots().get(stripe).get(keepers.columnOf(hub));
    List<Integer> wanted = context.random.ints(count, 0, shape.cells()).boxed().toList();
    cells += count;
    context.ask(
        hub,
        id -> new SendCells(id, stripe, wanted, coding.name()),
        2 * ShareContext.PROMPT_MILLIS,
        in -> in.list(count, Cell::read),
        got -> {
          if (got == null
              || !got.stream().map(Cell::index).toList().equals(wanted)
              || !got.stream().allMatch(cell -> cell.belongsTo(shape, root))) {
            passing.remove(hub);
          }
          if (--awaited == 0) {
            advance();
          }
        });
  }
}
