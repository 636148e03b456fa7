package muster.lab.report;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import muster.lab.history.Observation.Mirrored;

/**
 * What became of the renewals of mirrors at one sort of site. None is set aside.
 *
 * @param site as in {@link DispatchFigures}
 * @param firstBytes the mean of a mirror's first edition, which comes whole
 * @param patchBytes the mean of the later ones
 */
public record MirrorFigures(
    String site,
    long renewals,
    long renewed,
    long firstBytes,
    long patchBytes,
    RunReport.Quantiles ms) {
  static List<MirrorFigures> of(FinishedRun run) {
    return run.all(Mirrored.class).stream()
        .collect(
            Collectors.groupingBy(
                one -> DispatchFigures.site(run, one.atMillis(), one.unit()),
                TreeMap::new,
                Collectors.toList()))
        .entrySet()
        .stream()
        .map(site -> of(site.getKey(), site.getValue()))
        .toList();
  }

  private static MirrorFigures of(String site, List<Mirrored> tries) {
    Samples took = new Samples();
    tries.forEach(one -> took.add((double) one.tookMillis()));
    List<Mirrored> renewed = tries.stream().filter(one -> one.bytes() > 0).toList();
    return new MirrorFigures(
        site,
        tries.size(),
        renewed.size(),
        meanBytes(renewed, true),
        meanBytes(renewed, false),
        took.quantiles());
  }

  private static long meanBytes(List<Mirrored> renewed, boolean first) {
    return Math.round(
        renewed.stream()
            .filter(one -> one.first() == first)
            .mapToInt(Mirrored::bytes)
            .average()
            .orElse(0));
  }

  String summary() {
    return "%s: %,d of %,d renewed; %,d bytes at first, and then %,d each; %s"
        .formatted(site, renewed, renewals, firstBytes, patchBytes, Summary.millis(ms));
  }
}
