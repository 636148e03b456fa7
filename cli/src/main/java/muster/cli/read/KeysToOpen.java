package muster.cli.read;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import muster.api.secret.RecordOpener;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Output;
import muster.cli.source.Exports;
import muster.cli.source.Hubs;
import muster.client.read.HubClient;
import muster.hub.read.KeyReader;
import muster.io.transfer.ExportChain;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import org.jspecify.annotations.Nullable;

/**
 * Where {@code verify} gets the keys of protected records. It opens nothing until one is needed.
 */
final class KeysToOpen implements Closeable {
  private final List<Path> sources;
  private final Hash cluster;
  private final @Nullable SigningKey reader;
  private final Output output;
  private @Nullable ExportChain chain;
  private @Nullable RecordOpener source;

  KeysToOpen(List<Path> sources, Hash cluster, @Nullable SigningKey reader, Output output) {
    this.sources = sources;
    this.cluster = cluster;
    this.reader = reader;
    this.output = output;
  }

  RecordOpener opener() {
    if (sources.isEmpty() && reader != null) {
      throw CommandFailure.badInput(
          "A proof has no record's key, so that it can be erased.",
          "Give --reader together with --keys and a hub or an export.");
    }
    return sources.isEmpty()
        ? RecordOpener.NONE
        : new RecordOpener(
            wanted -> Objects.requireNonNull(source().keys()).of(wanted),
            ids -> source().rings().with(ids));
  }

  @Override
  public void close() throws IOException {
    if (chain != null) {
      chain.close();
    }
  }

  private RecordOpener source() throws IOException {
    if (source != null) {
      return source;
    }
    Exports exports = Exports.among(sources, output);
    if (exports == null) {
      HubClient hub = Hubs.open(sources.getFirst());
      source =
          new RecordOpener(wanted -> hub.recordKeys(cluster, wanted), hub.opener(reader).rings());
    } else {
      chain = exports.checkOrFail(cluster);
      source = KeyReader.ofExport(chain.holdings(chain.roster())).opener(reader);
    }
    return source;
  }
}
