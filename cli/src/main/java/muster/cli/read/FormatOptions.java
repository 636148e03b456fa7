package muster.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Instant;
import java.util.Objects;
import muster.api.print.AnswerLabel;
import muster.api.print.CsvPrinter;
import muster.api.print.GeoJsonPrinter;
import muster.api.print.RowBuffer;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Output;
import muster.proof.field.GeometryFinder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how {@code query} prints its answer. */
final class FormatOptions {
  /** Starts printing once the first page has come. */
  interface Start {
    AnswerPrinter with(AnswerLabel label) throws IOException;
  }

  @Option(
      names = "--format",
      paramLabel = "F",
      description = "text (the default), json, csv or geojson.")
  private @Nullable String format;

  @Option(names = "--lat", paramLabel = "FIELD", description = "For geojson: the latitude's field.")
  private @Nullable String latitude;

  @Option(
      names = "--lon",
      paramLabel = "FIELD",
      description = "For geojson: the longitude's field.")
  private @Nullable String longitude;

  /** Call it before asking the hub. All pages share the first one's frontier, and so its label. */
  Start printer(Output output) {
    String chosen = Objects.requireNonNullElse(format, output.json() ? "json" : "text");
    if (output.json() && !chosen.equals("json")) {
      throw CommandFailure.badInput("--json is --format json.", "Give one format.");
    }
    if ((latitude == null) != (longitude == null)
        || (latitude != null && !chosen.equals("geojson"))) {
      throw CommandFailure.badInput("--lat and --lon go together, with --format geojson.", "");
    }
    GeometryFinder geometries = GeometryFinder.ofFields(latitude, longitude);
    Instant asked = Instant.now();
    return switch (chosen) {
      case "text" -> label -> new AnswerPrinter.AsText(label, output);
      case "json" -> label -> new AnswerPrinter.AsJson(label, output);
      case "csv" ->
          label ->
              new AnswerPrinter.AsTable(
                  new CsvPrinter(
                      label,
                      asked,
                      new RowBuffer(),
                      lines -> output.out().write(new String(lines, UTF_8))),
                  label,
                  output);
      case "geojson" ->
          label ->
              new AnswerPrinter.AsTable(
                  new GeoJsonPrinter(label, asked, geometries, output.out()), label, output);
      default ->
          throw CommandFailure.badInput(
              "There is no format " + chosen + ".", "Choose text, json, csv or geojson.");
    };
  }

  boolean isJson(Output output) {
    return output.json() || "json".equals(format);
  }

  boolean isCsv() {
    return "csv".equals(format);
  }

  boolean isSet() {
    return format != null;
  }
}
