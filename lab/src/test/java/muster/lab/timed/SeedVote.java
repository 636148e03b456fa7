package muster.lab.timed;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * Decides whether most runs of a scenario meet some bounds. Any change of timing draws each run
 * anew, so no one seed can decide that. It plays seeds until those that meet a bound lead those
 * that miss it by {@code passingLead}, or trail them by twice that. So a clear case takes few runs.
 */
record SeedVote(int passingLead) {
  private static final int MOST_SEEDS = 81;

  /** The names of the bounds that most runs miss. */
  <T> List<String> missed(IntFunction<T> playSeed, Map<String, Predicate<T>> bounds) {
    Map<String, Integer> leads = new HashMap<>();
    bounds.keySet().forEach(name -> leads.put(name, 0));
    for (int seed = 1; seed <= MOST_SEEDS && isOpen(leads); seed++) {
      T run = playSeed.apply(seed);
      leads.replaceAll((name, lead) -> lead + (bounds.get(name).test(run) ? 1 : -1));
      leads.values().removeIf(lead -> lead == passingLead);
    }
    leads.values().removeIf(lead -> lead > 0);
    return leads.keySet().stream().sorted().toList();
  }

  private boolean isOpen(Map<String, Integer> leads) {
    return !leads.isEmpty() && !leads.containsValue(-2 * passingLead);
  }
}
