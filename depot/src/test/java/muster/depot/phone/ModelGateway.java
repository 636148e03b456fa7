package muster.depot.phone;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import muster.proof.roster.Roster;
import muster.testkit.PostedParts;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Assertions;

/** The real {@link Submissions} with its real files, over a {@link ModelUnit}. */
final class ModelGateway {
  ModelUnit unit;
  Path folder;

  private final CurrentForms forms;
  private final InstantSource clock;
  private final Path copy;
  private ModelUnit.Backup backup;
  private Submissions submissions;

  ModelGateway(Path parent, int index, Roster roster, CurrentForms forms, InstantSource clock)
      throws IOException {
    this(parent, new ModelUnit((index + 1L) << 32, roster), forms, clock);
  }

  ModelGateway(Path parent, ModelUnit unit, CurrentForms forms, InstantSource clock)
      throws IOException {
    this.forms = forms;
    this.clock = clock;
    this.unit = unit;
    folder = parent.resolve("u" + unit.id());
    copy = Files.createDirectories(parent.resolve("copy" + unit.id()));
    backup = unit.backUp();
    submissions = new Submissions(unit, forms, folder, clock);
  }

  /** Its name is its password. */
  void add(String phone) throws IOException {
    new Devices(folder).add(phone, phone);
  }

  /** Gives the status, which is 0 if the unit crashed. */
  int send(String phone, String xml, Map<String, byte[]> files) throws IOException {
    HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/");
    request.headers().set("Content-Type", PostedParts.TYPE);
    var login = new Devices.Login(phone, NotedRecord.hashOf(phone));
    try {
      submissions.admit(login);
      var body = new ByteArrayInputStream(PostedParts.body(xml, files));
      return submissions.take(login, request, body, Duration.ZERO).status();
    } catch (PhoneRefusal refusal) {
      return refusal.status();
    } catch (IOException e) {
      if (!unit.crashesAfterAppend) {
        throw e;
      }
      restart();
      return 0;
    }
  }

  void restart() throws IOException {
    submissions = new Submissions(unit, forms, folder, clock);
  }

  /** Moves to a new key and folder, with no phones, and copies of all but the kept records. */
  void carryTo(ModelUnit successor, int kept) throws IOException {
    Path old = folder;
    folder = old.resolveSibling("u" + successor.id());
    successor.carryFrom(unit, kept);
    unit = successor;
    InheritedForms.pass(old, folder, _ -> {}, Assertions::fail);
    restart();
  }

  void backUp() throws IOException {
    replace(copy, folder);
    backup = unit.backUp();
  }

  /** With {@code logOnly}, the notes are those of a later time than the log. */
  void restore(boolean logOnly) throws IOException {
    if (!logOnly) {
      replace(folder, copy);
    }
    unit.restore(backup);
    restart();
  }

  private static void replace(Path target, Path source) throws IOException {
    FileUtils.deleteDirectory(target.toFile());
    FileUtils.copyDirectory(source.toFile(), target.toFile());
  }
}
