package muster.lab.history;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import muster.lab.history.Observation.OfFile;

/** When each attachment of a run was attached, saved and read back. */
public final class FileFates {
  private record Owner(int unit, int serial) {
    @Override
    public String toString() {
      return "the attachment of record %d of u%d".formatted(serial, unit);
    }
  }

  private final Map<Owner, Long> attached = new LinkedHashMap<>();
  private final Map<Owner, Long> saved = new LinkedHashMap<>();
  private final Map<Owner, Long> readBack = new HashMap<>();
  private final Map<Integer, Long> lastOpenedMillis = new HashMap<>();

  public FileFates(List<OfFile> files, List<Observation.Opened> starts) {
    for (OfFile file : files) {
      Map<Owner, Long> times =
          switch (file.step()) {
            case ATTACHED -> attached;
            case SAVED -> saved;
            case READ_BACK -> readBack;
          };
      times.put(new Owner(file.unit(), file.serial()), file.atMillis());
    }
    starts.forEach(start -> lastOpenedMillis.merge(start.unit(), start.atMillis(), Math::max));
  }

  public int attached() {
    return attached.size();
  }

  public int readBack() {
    return readBack.size();
  }

  /** For each that was saved, how long that took. */
  public LongStream savingMillis() {
    return saved.entrySet().stream()
        .mapToLong(each -> each.getValue() - attached.getOrDefault(each.getKey(), each.getValue()));
  }

  void checkReadBack(Conditions conditions, Violations violations) {
    saved.forEach((owner, atMillis) -> {
      if (!readBack.containsKey(owner) && conditions.copiesSurvive()) {
        violations.add(Violation.Kind.LOST, atMillis, owner + " was saved, and not read back");
      }
    });
  }

  void checkSaved(Conditions conditions, Violations violations) {
    attached.forEach((owner, atMillis) -> {
      if (!saved.containsKey(owner)
          && conditions.units().get(owner.unit).mustSave()
          && atMillis > lastOpenedMillis.getOrDefault(owner.unit, -1L)) {
        violations.add(Violation.Kind.NOT_SAVED, atMillis, owner + " was never saved");
      }
    });
  }
}
