package muster.protocol.sample;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The surveys' inquiries into what this hub lacks, one at a time for each log. All surveys begin
 * with the same gap, and would each have it coded anew over links that a catch-up has filled.
 */
final class GapInquiries {
  private final Inquiry.Tools tools;
  private final Map<Long, List<Consumer<StripeFinding>>> waitingByUnit = new HashMap<>();

  GapInquiries(Inquiry.Tools tools) {
    this.tools = tools;
  }

  /** {@code then} may get the verdict on an earlier gap of the same log. */
  void join(Target gap, Consumer<StripeFinding> then) {
    List<Consumer<StripeFinding>> waiting =
        waitingByUnit.computeIfAbsent(gap.unit(), _ -> new ArrayList<>());
    waiting.add(then);
    if (waiting.size() == 1) {
      Consumer<StripeFinding> tellAll =
          finding -> {
            waitingByUnit.remove(gap.unit());
            waiting.forEach(each -> each.accept(finding));
          };
      new Inquiry(tools, gap, Inquiry.Aim.VERDICT, tellAll).advance();
    }
  }
}
