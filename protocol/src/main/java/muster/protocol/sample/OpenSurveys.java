package muster.protocol.sample;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The surveys under way, and who waits for each. When requests come faster than surveys end, those
 * that ask the same share the next, so that slow links cost time and bring no more work. One that
 * has begun might miss a loss from before the request.
 */
final class OpenSurveys {
  private static final int MAX_ALIKE = 20;
  private static final int MAX_SURVEYS = 256;

  /** Up to so many stripes, of one log or of all. */
  record Scope(@Nullable Long unit, int stripes) {}

  private final BiConsumer<Scope, Consumer<Survey.Result>> start;
  private final List<Scope> open = new ArrayList<>();
  private final Map<Scope, List<Consumer<Survey.Result>>> waiting = new HashMap<>();

  OpenSurveys(BiConsumer<Scope, Consumer<Survey.Result>> start) {
    this.start = start;
  }

  /** False if too many are under way, and none has that scope. */
  boolean ask(Scope scope, Consumer<Survey.Result> then) {
    int alike = Collections.frequency(open, scope);
    if (alike == MAX_ALIKE || open.size() == MAX_SURVEYS) {
      return alike > 0 && waiting.computeIfAbsent(scope, _ -> new ArrayList<>()).add(then);
    }
    begin(scope, List.of(then));
    return true;
  }

  private void begin(Scope scope, List<Consumer<Survey.Result>> askers) {
    open.add(scope);
    start.accept(
        scope,
        result -> {
          open.remove(scope);
          List<Consumer<Survey.Result>> next = waiting.remove(scope);
          if (next != null) {
            begin(scope, next);
          }
          askers.forEach(each -> each.accept(result));
        });
  }
}
