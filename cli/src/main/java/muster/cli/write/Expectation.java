package muster.cli.write;

import java.io.IOException;
import muster.client.outbox.RecordsLostException;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * What an app remembers of a unit's log. An outbox that was put back to an earlier state looks
 * sound, so only a memory outside it can show that it has lost records.
 *
 * @param last the last record that the app was told of, or null if there is none
 */
public record Expectation(@Nullable RecordId last) {
  private static final String NONE = "none";

  static final class Converter implements ITypeConverter<Expectation> {
    @Override
    public Expectation convert(String text) {
      try {
        return parse(text);
      } catch (MalformedException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  public static Expectation parse(String text) {
    return new Expectation(text.equals(NONE) ? null : RecordId.parse(text));
  }

  public void check(UnitHandle unit) throws IOException {
    if (last != null) {
      // The first look at the end lets a restored unit move up past what the hubs have saved.
      long size = unit.end().size();
      Entry entry = new Entry(last.unit(), last.position() + 1, last.root());
      RecordsLostException.check(last, unit.place(entry), size);
    }
  }

  /** What to expect once an append has succeeded. */
  public String next(UnitHandle unit) {
    try {
      Entry end = unit.end();
      return end.size() == 0 ? NONE : new RecordId(end.unit(), end.size() - 1, end.root()).text();
    } catch (IOException stopped) {
      // The records are queued, and an error would invite the app to send them again.
      return last == null ? NONE : last.text();
    }
  }
}
