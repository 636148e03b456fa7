package muster.hub.index.doubt;

import java.util.Objects;
import muster.hub.index.format.Group;
import muster.hub.index.format.ImportBatch;
import muster.hub.index.format.Postings;
import muster.hub.index.format.Trait;
import muster.hub.index.judge.OpenSeries;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.judge.SheetReader;
import muster.hub.index.scope.Scope;
import muster.hub.index.value.SetReader;
import muster.proof.log.Op;
import muster.proof.log.SheetRow;
import org.jspecify.annotations.Nullable;

/**
 * Tells cheaply that a series is in no doubt, which is so of nearly all. It says false whenever
 * {@link DoubtReader} would have to look closer. It does not tell of look-alike keys.
 */
public final class PlainSeries {
  private static final int PLAIN_TRAITS =
      Trait.NAMED.bit()
          | Trait.HAS_ID.bit()
          | Trait.ZERO.bit()
          | Trait.NAME_AND_BLOB.bit()
          | Trait.MADE_NAME.bit();

  private final OpenSeries series;
  private final QuerySource source;
  private @Nullable String sheet;

  private PlainSeries(OpenSeries series) {
    this.series = series;
    this.source = series.source();
  }

  /** Of a sum or a log. */
  public static boolean isPlain(OpenSeries series) {
    QuerySource source = series.source();
    return !series.mayHaveFlags()
        && source.scope().lackingCutOff().isEmpty()
        && (series.reader().isShortAndAll(new PlainSeries(series)::isPlain)
            || !DoubtReader.mayHaveDoubts(source, series.key()));
  }

  public static boolean isPlain(SetReader set) {
    OpenSeries series = set.series();
    if (!isPlain(series) || !series.fold().segmentsWithDevices().isEmpty()) {
      return false;
    }
    boolean mayBeAmount = false;
    for (SetReader.Tip tip : set.tips()) {
      if (!tip.isNewest()) {
        return false;
      }
      mayBeAmount |=
          tip.content() == null || tip.content().mayBeWholeNumber(series.source().version());
    }
    return !mayBeAmount || !series.keyMayHave(Op.ADD);
  }

  /** Rows of one sheet that is itself in no doubt put no key in doubt. */
  private boolean isPlain(Postings posting) {
    Scope scope = source.scope();
    if (posting.position() >= scope.end(posting.segment())) {
      return true;
    }
    Group group = posting.group();
    if ((posting.traits() & ~PLAIN_TRAITS) != 0
        || posting.position() >= scope.standingEnd(posting.segment())
        || posting.position() >= scope.allowedEnd(series.key(), group)) {
      return false;
    }
    return switch (source.batchOf(group)) {
      case null -> true;
      case ImportBatch.Old _ -> false;
      case ImportBatch.Part(SheetRow row) -> {
        sheet = Objects.requireNonNullElse(sheet, row.sheet());
        yield sheet.equals(row.sheet())
            && source.sheets().isPlain(SheetReader.seriesOf(series.series().kind(), row));
      }
    };
  }
}
