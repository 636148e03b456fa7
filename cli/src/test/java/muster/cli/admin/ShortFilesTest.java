package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import muster.api.secret.Encrypter;
import muster.api.secret.FileKey;
import muster.api.secret.HiddenFile;
import muster.client.read.ApiAccess;
import muster.client.unit.Unit;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Attachment;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.junit.jupiter.api.Test;

/** Files of one byte that differ, and have one ciphertext. */
class ShortFilesTest extends OnAFreshCluster {
  private static final byte[] STORED = {7};
  private static final String HASH = Hash.of(STORED).hex();

  @Test
  void eachRecordGivesItsOwnFileAndAnErasedOneGivesNone() throws IOException {
    site.start("h0", "h1", "h2").total("h0");
    site.sign("kind", "casualty", "--erasable").exitedWith(0);
    site.submit("h0").exitedWith(0);
    String first = write("C-1", 1);
    String unknown = first.replaceFirst("-0-", "-9-");
    assertThat(refusal(site.dir("h0"))).contains("Several short files");
    assertThat(refusal(site.dir("h0"), "--record=" + unknown)).contains("cannot be read here");

    String second = write("C-2", 2);
    String both = write("C-3", 3, 4);
    String plain = write("R-1");
    site.total("h0");
    Path export = Files.createDirectory(root.resolve("exports")).resolve("all");
    muster("export", site.dir("h0"), "-o", export).exitedWith(0);

    for (Path source : List.of(site.dir("h0"), export)) {
      assertThat(refusal(source)).contains("Several short files");
      assertThat(refusal(source, "--record=" + both)).contains("Several short files");
      assertThat(fetched(source, "--record=" + first)).containsExactly(1);
      assertThat(fetched(source, "--record=" + second)).containsExactly(2);
      assertThat(fetched(source, "--record=" + both + "/0")).containsExactly(3);
      assertThat(fetched(source, "--record=" + both + "/1")).containsExactly(4);
      assertThat(fetched(source, "--record=" + plain)).isEqualTo(STORED);
    }
    assertThat(get("").getResponseCode()).isEqualTo(409);
    assertThat(get("&record=nonsense").getResponseCode()).isEqualTo(400);

    Object[] erase = {
      "erase",
      site.authority,
      "--hub",
      site.dir("h0"),
      "-o",
      site.change,
      "--kind=casualty",
      "--key=C-1"
    };
    muster(erase).exitedWith(0);
    site.submit("h0").exitedWith(0);
    muster("erased", site.dir("h0"), "--wait=300s").exitedWith(0);

    assertThat(get("").getResponseCode()).isEqualTo(409);
    assertThat(refusal(site.dir("h0"), "--record=" + first)).contains("erased");
    try (InputStream file = get("&record=" + second).getInputStream()) {
      assertThat(file.readAllBytes()).containsExactly(2);
    }
  }

  /** Saves a record with those one-byte files, or with none a plain one that has the ciphertext. */
  private String write(String key, int... contents) throws IOException {
    try (Unit unit = Unit.open(site.dir("u0"))) {
      List<Attachment> stored = new ArrayList<>();
      do {
        stored.add(unit.attachments().add(new ByteArrayInputStream(STORED), null, "road"));
      } while (stored.size() < contents.length);
      String kind = contents.length == 0 ? "road" : "casualty";
      FieldRecord bare =
          FieldRecord.of(
              kind,
              key,
              Op.LOG,
              System.currentTimeMillis(),
              "",
              List.of(),
              new byte[] {'1'},
              new byte[0]);
      FieldRecord record =
          contents.length == 0
              ? bare.with(bare.details().withAttachments(stored))
              : new Encrypter(SigningKey.fromSeed(new byte[32]))
                  .encrypt(
                      bare,
                      site.view("h0").roster().protection(kind),
                      stored,
                      IntStream.of(contents).mapToObj(ShortFilesTest::hidden).toList(),
                      null);
      String id = unit.append(record).text();
      assertThat(unit.attachments().awaitSaved(0, Long.MAX_VALUE, Duration.ofMinutes(5))).isZero();
      return id;
    }
  }

  private static HiddenFile hidden(int content) {
    for (long low = 0; ; low++) {
      FileKey key = new FileKey(0, low);
      byte[] plain = STORED.clone();
      key.apply(0, plain, 0, 1);
      if (plain[0] == content) {
        return new HiddenFile(new Attachment(Hash.of(plain), 1, Attachment.UNKNOWN_TYPE), key);
      }
    }
  }

  private byte[] fetched(Path source, String... options) throws IOException {
    muster(fetch(source, options)).exitedWith(0);
    byte[] content = Files.readAllBytes(root.resolve("fetched"));
    Files.delete(root.resolve("fetched"));
    return content;
  }

  private String refusal(Path source, String... options) {
    String said = muster(fetch(source, options)).err();
    assertThat(root.resolve("fetched")).doesNotExist();
    return said;
  }

  private Object[] fetch(Path source, String... options) {
    List<Object> words =
        new ArrayList<>(List.of("fetch", source, HASH, "-o", root.resolve("fetched")));
    words.addAll(List.of(options));
    return words.toArray();
  }

  private HttpURLConnection get(String parameters) throws IOException {
    ApiAccess access = ApiAccess.read(site.dir("h0"));
    URI uri = URI.create(access.url() + "/v1/attachments/" + HASH + "?open=true" + parameters);
    HttpURLConnection request = (HttpURLConnection) uri.toURL().openConnection();
    request.setRequestProperty("Authorization", "Bearer " + access.token());
    return request;
  }
}
