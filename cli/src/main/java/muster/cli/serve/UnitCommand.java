package muster.cli.serve;

import java.io.IOException;
import java.net.BindException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import muster.api.ApiJson;
import muster.api.PrivateJson;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.shell.ServiceStreams;
import muster.cli.shell.Sudo;
import muster.cli.source.Hubs;
import muster.cli.write.DiskRoom;
import muster.cli.write.Submitter;
import muster.cli.write.UnitAccess;
import muster.cli.write.UnitHandle;
import muster.cli.write.UnitPaths;
import muster.client.unit.UnitFolder;
import muster.depot.http.UnitServer;
import muster.depot.mirror.Mirror;
import muster.depot.mirror.MirrorRenewer;
import muster.depot.phone.Gateway;
import muster.io.folder.NodeFolder;
import muster.proof.crypto.Hash;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster unit}. */
@Command(
    name = "unit",
    description = {
      "Keep a unit up: retry, send heartbeats, and serve POST /v1/append on loopback.",
      "UNITDIR/api.json holds the URL and the token.",
      "Open UNITDIR/desk.html in a browser to look up, decide and cancel there.",
      "With --listen and --forms, also serve phones that run ODK Collect or KoboCollect."
    })
public final class UnitCommand implements Callable<Integer> {
  private static final String TOKEN_FILE = "token.json";
  private static final int TOKEN_VERSION = 1;
  private static final long FULL_BELOW_BYTES = 1 << 20;

  @Parameters(paramLabel = "UNITDIR", description = "The unit's folder.")
  private Path folder;

  @Option(names = "--port", description = "The port to serve on (default: any free one).")
  private int port;

  @Option(names = "--via", paramLabel = "HUB", description = "The name of the only hub to use.")
  private @Nullable String via;

  @Option(
      names = "--hub",
      paramLabel = "HUB",
      description =
          "The hub to read for the desk, decisions and forms' lists: its folder, or a file like api.json.")
  private @Nullable Path hub;

  @ArgGroup(exclusive = false, heading = "For phones:%n")
  private @Nullable GatewayOptions phones;

  @Mixin private Output output;

  private volatile boolean stopping;

  private record KeptToken(int version, @Nullable String token) {}

  @Override
  public Integer call() throws IOException {
    if (port < 0 || port > 65535) {
      throw CommandFailure.badInput(port + " is not a port.", "Give one from 1 to 65535.");
    }
    if (hub != null && !NodeFolder.hasKey(hub)) {
      // A misnamed hub is refused now. One that has not started yet is read when it has.
      Hubs.use(hub, client -> client);
    }
    try (Submitter submitter = new Submitter(folder, via, output::progress)) {
      if (!(submitter.handle() instanceof UnitHandle.Local handle)) {
        throw CommandFailure.failed(
            "`muster unit` is already running on " + folder + ".",
            "Use that one, whose URL is in " + folder.resolve(UnitAccess.FILE_NAME) + ".");
      }
      serve(submitter.folder(), handle);
    }
    return Exit.DONE;
  }

  private void serve(UnitFolder unit, UnitHandle.Local handle) throws IOException {
    String token = onceThereIsRoom(handle, this::token);
    Path accessFile = folder.resolve(UnitAccess.FILE_NAME);
    DispatchRoutes dispatch = new DispatchRoutes(folder, handle.unit(), hub);
    Mirror mirror = Mirror.of(unit);
    try (Gateway gateway =
            phones == null ? null : phones.start(handle.unit(), hub, output::progress);
        var _ = new MirrorRenewer(mirror, handle.unit()::folder, output::progress);
        var _ = dispatch.hub().keepAsking();
        UnitServer server =
            new UnitServer(
                new LocalRoutes(unit, handle, dispatch, mirror, token, output::progress), port)) {
      UnitAccess access = new UnitAccess(server.url(), token, via);
      onceThereIsRoom(handle, () -> publish(access));
      Sudo.onExit(() -> stop(server, handle));
      String name = handle.unit().name();
      Map<String, String> result = new TreeMap<>(Map.of("unit", name, "url", server.url()));
      String text =
          name + " serves POST " + server.url() + UnitPaths.APPEND + ", token in " + accessFile;
      if (gateway != null) {
        result.put("phones", gateway.url());
        text += "\nIt serves phones at " + gateway.url() + ". Add each with `muster device add`.";
      }
      result.put("desk", DeskPages.address(server.url()));
      text += "\nFor its desk, open " + folder.resolve(DeskPages.LINK_FILE) + " in a browser.";
      output.result(result, text);
      output.out().flush();
      handle.unit().awaitFailure();
    } catch (BindException e) {
      throw CommandFailure.failed("Port " + port + " cannot be used.", "Give another --port.");
    } catch (IOException e) {
      if (!stopping) {
        throw e;
      }
    } finally {
      withdraw();
    }
  }

  /** On a full disk the unit sends meanwhile, and the records that are saved then give way. */
  private <T> T onceThereIsRoom(UnitHandle.Local handle, DiskRoom.Write<T> write)
      throws IOException {
    for (boolean told = false; ; told = true) {
      try {
        return write.attempt();
      } catch (IOException e) {
        if (!told && Files.getFileStore(folder).getUsableSpace() > FULL_BELOW_BYTES) {
          throw e;
        }
        if (!told) {
          output.progress(
              "The disk is full. The unit sends its outbox, and serves once there is room.");
        }
        handle.unit().awaitSaved(Long.MAX_VALUE, Duration.ofSeconds(1));
        handle.unit().makeRoom();
      }
    }
  }

  private UnitAccess publish(UnitAccess access) throws IOException {
    PrivateJson.replaceBytes(
        folder.resolve(DeskPages.LINK_FILE), DeskPages.link(access.url(), access.token()));
    PrivateJson.replace(folder.resolve(UnitAccess.FILE_NAME), access);
    return access;
  }

  private void withdraw() throws IOException {
    Files.deleteIfExists(folder.resolve(UnitAccess.FILE_NAME));
    Files.deleteIfExists(folder.resolve(DeskPages.LINK_FILE));
  }

  /** The unit closes first, so that each waiting request is told that its records are queued. */
  private void stop(UnitServer server, UnitHandle.Local handle) {
    stopping = true;
    try (server;
        handle) {
      withdraw();
    } catch (IOException e) {
      output.progress("error: " + e.getMessage());
      ServiceStreams.drain();
    }
  }

  /** The same token after each restart, so that apps need not read it again. */
  private String token() throws IOException {
    Path file = folder.resolve(TOKEN_FILE);
    if (!Files.exists(file)) {
      String token = Hash.random(new SecureRandom()).hex();
      PrivateJson.replace(file, new KeptToken(TOKEN_VERSION, token));
    }
    KeptToken kept = ApiJson.MAPPER.readValue(file.toFile(), KeptToken.class);
    if (kept.version != TOKEN_VERSION || kept.token == null || kept.token.isEmpty()) {
      throw CommandFailure.failed(
          file + " is damaged, or needs another version of Muster.",
          "Delete it to get a new token, which apps must then read from api.json.");
    }
    return kept.token;
  }
}
