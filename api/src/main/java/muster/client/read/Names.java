package muster.client.read;

import java.util.List;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.proof.log.UnitId;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.prove.Reasons;
import org.jspecify.annotations.Nullable;

/**
 * Turns ids into the names that readers use, and back. A revoked unit whose name has been taken
 * again is {@code NAME@ORDINAL}.
 *
 * @param unlisted names a unit that the roster lacks
 */
public record Names(Roster roster, LongFunction<String> unlisted) {
  private static final Pattern WITH_ORDINAL = Pattern.compile("(?s)(.+)@([1-9][0-9]{0,8})");

  /** A unit that this roster lacks is shown by its id. */
  public Names(Roster roster) {
    this(roster, Long::toHexString);
  }

  public String unit(long id) {
    UnitInfo unit = roster.unit(id);
    if (unit != null) {
      boolean plain = !unit.revoked() && unit.name().indexOf('@') < 0;
      return plain || unit.equals(find(unit.name()))
          ? unit.name()
          : unit.name() + "@" + UnitId.ordinal(id);
    }
    return id == 0 ? "(roster)" : unlisted.apply(id);
  }

  public List<String> units(List<Long> ids) {
    return ids.stream().map(this::unit).toList();
  }

  public String hub(int id) {
    HubInfo hub = roster.hub(id);
    return hub == null ? "#" + id : hub.name();
  }

  public List<Reading.Range> ranges(List<Reasons.Range> ranges) {
    return ranges.stream().map(this::range).toList();
  }

  public Reading.Range range(Reasons.Range range) {
    return new Reading.Range(unit(range.unit()), range.from(), range.to());
  }

  public @Nullable UnitInfo find(String unitName) {
    Matcher parts = WITH_ORDINAL.matcher(unitName);
    int ordinal = parts.matches() ? Integer.parseInt(parts.group(2)) : 0;
    UnitInfo numbered =
        ordinal > 0 && ordinal <= roster.units().size() ? roster.units().get(ordinal - 1) : null;
    return numbered != null && numbered.name().equals(parts.group(1))
        ? numbered
        : roster.unitNamed(unitName);
  }

  public long idOf(String unitName) throws ApiException {
    UnitInfo unit = find(unitName);
    if (unit == null) {
      throw ApiException.badRequest(
          "No unit is named %s on this frontier's roster. `muster status HUB --units` lists them."
              .formatted(unitName));
    }
    return unit.id();
  }
}
