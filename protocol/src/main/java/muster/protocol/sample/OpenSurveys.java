package muster.protocol.sample;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The surveys under way, and who waits for each. When requests come faster than surveys end, those
 * that ask the same share one, so that slow links cost time and bring no more work.
 */
final class OpenSurveys {
  private static final int MAX_ALIKE = 16;
  private static final int MAX_SURVEYS = 256;

  /** Up to so many stripes, of one log or of all. */
  record Scope(@Nullable Long unit, int stripes) {}

  private static final class Open {
    final Scope scope;
    final List<Consumer<Survey.Result>> waiting = new ArrayList<>();

    Open(Scope scope) {
      this.scope = scope;
    }
  }

  private final BiConsumer<Scope, Consumer<Survey.Result>> start;
  private final List<Open> open = new ArrayList<>();

  OpenSurveys(BiConsumer<Scope, Consumer<Survey.Result>> start) {
    this.start = start;
  }

  /** False if too many are under way, and none has that scope. */
  boolean ask(Scope scope, Consumer<Survey.Result> then) {
    List<Open> alike = open.stream().filter(each -> each.scope.equals(scope)).toList();
    if (alike.size() == MAX_ALIKE || open.size() == MAX_SURVEYS) {
      return !alike.isEmpty() && alike.getLast().waiting.add(then);
    }
    Open survey = new Open(scope);
    survey.waiting.add(then);
    open.add(survey);
    start.accept(
        scope,
        result -> {
          open.remove(survey);
          survey.waiting.forEach(each -> each.accept(result));
        });
    return true;
  }
}
