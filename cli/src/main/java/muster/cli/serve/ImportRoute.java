package muster.cli.serve;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_OK;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import muster.api.ApiJson;
import muster.api.Times;
import muster.cli.serve.DispatchRoutes.JsonReply;
import muster.cli.serve.DispatchRoutes.Saving;
import muster.cli.write.ImportFlags;
import muster.cli.write.ImportReport;
import muster.cli.write.Sent;
import muster.client.input.InputTooLargeException;
import muster.client.input.ScratchFiles;
import muster.client.sheet.HubRecords;
import muster.client.sheet.ImportRefusedException;
import muster.client.sheet.Imported;
import muster.client.sheet.Importer;
import muster.client.sheet.ImportingUnit;
import muster.client.sheet.TableFile;
import muster.client.unit.Unit;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * {@code import} on a unit's HTTP API. The body is the file, and the parameters are the options.
 */
final class ImportRoute {
  static final String PATH = "/v1/import";

  /** The parameters that are no options of the command. */
  private static final Set<String> OWN = Set.of("file", "saved", "hub", "wait");

  private static final String UPLOAD = ".upload";

  private final Unit unit;
  private final DeskHub deskHub;

  ImportRoute(Unit unit, DeskHub deskHub) throws IOException {
    this.unit = unit;
    this.deskHub = deskHub;
    try (DirectoryStream<Path> leftByAKill =
        Files.newDirectoryStream(unit.folder().path(), UPLOAD + "*")) {
      for (Path upload : leftByAKill) {
        Files.delete(upload);
      }
    }
  }

  JsonReply answer(InputStream body, Map<String, List<String>> parameters, Saving saving)
      throws IOException {
    unit.requireNotRevoked();
    ImportFlags flags = flagsOf(parameters);
    String kind = Objects.requireNonNullElse(last(parameters, "kind"), "");
    if (flags.dryRun() && !deskHub.mayReadNow(kind)) {
      return withheld();
    }
    String saved = last(parameters, "saved");
    String name = last(parameters, "file");
    HubRecords hub = isOn(parameters, "hub") ? new HubRecords(deskHub.open(), unit.roster()) : null;
    MalformedException.require(
        saved == null || Times.offsetIn(saved) != null,
        "saved needs a zone, as in 2027-01-05T14:30:00Z");
    long savedMillis = saved == null ? System.currentTimeMillis() : Times.ISO_UTC.millis(saved);
    Imported imported;
    Path upload = Files.createTempFile(unit.folder().path(), UPLOAD, "");
    try {
      long bytes = receive(body, upload);
      // Two uploads with no name are not one file.
      TableFile file =
          new TableFile(
              upload,
              name == null ? upload.getFileName().toString() : name,
              savedMillis,
              true,
              saved == null);
      MalformedException.require(
          name != null || !isOn(parameters, "separate"),
          "separate needs file, so that a retry counts once");
      imported =
          flags.runOn(
              new Importer(ImportingUnit.of(unit), hub),
              unit.folder(),
              bytes == 0 ? null : file,
              ZoneOffset.UTC);
    } catch (ImportRefusedException e) {
      if (e.acceptCode() == null) {
        throw e;
      } else if (!deskHub.mayReadNow(kind)) {
        return withheld();
      }
      return new JsonReply(
          HTTP_CONFLICT,
          ApiJson.MAPPER
              .createObjectNode()
              .put("error", e.reason() + "\n" + e.wayOut())
              .put("accept", e.acceptCode()));
    } finally {
      Files.delete(upload);
    }
    Sent sent = flags.dryRun() ? null : saving.await(imported.from(), imported.to());
    return new JsonReply(
        sent == null ? HTTP_OK : sent.httpStatus(),
        ApiJson.MAPPER.valueToTree(ImportReport.of(imported, sent)));
  }

  /** A dry run, or a list of changes, tells what the unit's earlier imports say. */
  private static JsonReply withheld() {
    String why =
        "This unit's token for its hub is not known to read that kind, so it cannot show what the file"
            + " changes. Nothing was written. Run `muster import` at the unit.";
    return JsonReply.error(HTTP_FORBIDDEN, why);
  }

  private static ImportFlags flagsOf(Map<String, List<String>> parameters) {
    ImportFlags flags = new ImportFlags();
    CommandLine parser =
        new CommandLine(flags).setCaseInsensitiveEnumValuesAllowed(true).setExpandAtFiles(false);
    List<String> words = new ArrayList<>();
    parameters.forEach((name, values) -> {
      String flag = "--" + name.replace('_', '-');
      OptionSpec option = parser.getCommandSpec().optionsMap().get(flag);
      MalformedException.require(
          option != null || OWN.contains(name), name + " is not a parameter");
      if (option != null && !option.typeInfo().isBoolean()) {
        values.forEach(value -> words.add(flag + "=" + value));
      } else if (option != null && isOn(parameters, name)) {
        words.add(flag);
      }
    });
    try {
      parser.parseArgs(words.toArray(String[]::new));
    } catch (ParameterException e) {
      throw new MalformedException(String.valueOf(e.getMessage()));
    }
    return flags;
  }

  private static long receive(InputStream body, Path upload) throws IOException {
    long bytes = 0;
    try (OutputStream out = ScratchFiles.write(upload)) {
      byte[] piece = new byte[64 << 10];
      for (int length = body.read(piece); length >= 0; length = body.read(piece)) {
        bytes += length;
        InputTooLargeException.check(bytes, 0);
        out.write(piece, 0, length);
      }
    }
    return bytes;
  }

  private static boolean isOn(Map<String, List<String>> parameters, String name) {
    String value = Objects.requireNonNullElse(last(parameters, name), "false");
    MalformedException.require(
        List.of("", "true", "false").contains(value), name + " must be true or false");
    return !value.equals("false");
  }

  private static @Nullable String last(Map<String, List<String>> parameters, String name) {
    List<String> values = parameters.get(name);
    return values == null ? null : values.getLast();
  }
}
