package muster.api.secret;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SealingKey;
import muster.proof.crypto.SigningKey;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.RecordKey;
import muster.proof.merge.Retries;
import muster.proof.roster.RosterChange.ProtectKind;
import org.bouncycastle.crypto.hpke.HPKEContext;
import org.junit.jupiter.api.Test;

class EncrypterTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final SigningKey writer = SigningKey.generate(random);
  private final ProtectKind erasable =
      ProtectKind.erasable("casualty", List.of("place.district", "severity"));

  @Test
  void theSuiteOpensTheMessagesOfRfc9180AppendixA11() throws Exception {
    OpeningKey key =
        new OpeningKey(hex("4612c550263fc8ad58375df3f557aac531d26850903e55a9f23f21d8534e8ac8"));
    HPKEContext context =
        key.receiving(
            SealingKey.of(hex("37fda3567bdbd628e88668c3c8d7e97d1d1253b6d4ea6d44c150f741f1bf4431")),
            "Ode on a Grecian Urn".getBytes(UTF_8));

    assertThat(key.sealingKey())
        .isEqualTo(
            SealingKey.of(hex("3948cfe0ad1ddb695d780e59077195da6c56506b027329794ab02bca80815c4d")));
    assertThat(
            context.open(
                "Count-0".getBytes(UTF_8),
                hex(
                    "f938558b5d72f1a23810b4be2ab4f84331acc02fc97babc53a52ae8218a355a96d8770ac83d07bea87e13c512a")))
        .asString(UTF_8)
        .isEqualTo("Beauty is truth, truth beauty");
    assertThat(context.export("TestContext".getBytes(UTF_8), 32))
        .isEqualTo(hex("e9e43065102c3836401bed8c3c3c75ae46be1639869391d62c61f1ec7af54931"));
  }

  @Test
  void aNodesPublicKeyGivesTheSealingKeyOfItsSecret() {
    for (int i = 0; i < 200; i++) {
      SigningKey node = SigningKey.generate(random);
      assertThat(OpeningKey.sealingKeyOf(node.verifyingKey()))
          .isEqualTo(OpeningKey.of(node).sealingKey());
    }
  }

  @Test
  void anEncapsulationOfSmallOrderIsMalformed() {
    assertThatThrownBy(
            () -> OpeningKey.generate().receiving(SealingKey.of(new byte[32]), new byte[0]))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void successorsCanWorkOutTheDigestsOfOnlyTheIdThatIsHandedOver() {
    Encrypter first = new Encrypter(writer);
    Encrypter second = new Encrypter(SigningKey.generate(random));
    Encrypter third = new Encrypter(SigningKey.generate(random));
    List<FieldRecord> records =
        Stream.of("a", "b")
            .map(id ->
                FieldRecord.of("k", "", Op.SET, 0, id, List.of(), new byte[] {'1'}, new byte[0]))
            .toList();
    FieldRecord carried = records.getFirst();
    FieldRecord other = records.getLast();

    Hash handed = second.handOver("a", first.handOver("a", Hash.ZERO, second), third);

    assertThat(third.keyedDigest(carried, handed)).isEqualTo(first.keyedDigest(carried));
    assertThat(third.keyedDigest(other, handed)).isNotEqualTo(first.keyedDigest(other));
    assertThat(second.keyedDigest(carried, handed)).isNotEqualTo(first.keyedDigest(carried));
  }

  @Test
  void onlyTheNamedFieldsStayInTheClear() throws IOException {
    String value =
        "{\"name\":\"Asha\",\"place\":{\"district\":\"Achham\",\"house\":7},\"severity\":3.50}";
    FieldRecord record = encrypted(value, "");

    assertThat(record.valueText())
        .isEqualTo("{\"place\":{\"district\":\"Achham\"},\"severity\":3.50}");
    assertThat(((Plaintext) opened(record, "C-1", 5)).valueText()).isEqualTo(value);
    assertThat(encrypted("\"Asha\"", "").valueText()).isEqualTo("{}");
    assertThat(encrypted("{\"place\":\"Asha's house\"}", "").valueText()).isEqualTo("{}");
  }

  @Test
  void aCiphertextOpensUnderNoOtherKeyOrTime() throws IOException {
    FieldRecord record = encrypted("1", "");

    assertThat(opened(record, "C-2", 5)).isEqualTo(Opening.Unopened.DAMAGED);
    assertThat(opened(record, "C-1", 6)).isEqualTo(Opening.Unopened.DAMAGED);
  }

  @Test
  void shortValuesHaveOneLengthAndOnlyRetriesOneDigest() {
    FieldRecord first = encrypted("\"dead\"", "r1");

    assertThat(encrypted("\"walking wounded\"", "r1").encodedSize()).isEqualTo(first.encodedSize());
    assertThat(encrypted("\"dead\"", "r1")).isNotEqualTo(first);
    assertThat(Retries.digest(first))
        .isEqualTo(Retries.digest(encrypted("\"dead\"", "r1")))
        .isNotIn(
            Retries.digest(encrypted("\"well\"", "r1")),
            Retries.digest(encrypted("\"dead\"", "r2")));
  }

  @Test
  void noOtherValueUnderAUsedIdPassesForARetry() {
    assertThat(
            IntStream.range(0, 5_000)
                .mapToObj(value -> Retries.digest(encrypted("" + value, "r1"))))
        .doesNotHaveDuplicates();
  }

  @Test
  void aFileKeyGivesTheSameBytesHoweverTheFileIsCut() throws Exception {
    byte[] file = new byte[10_000];
    random.nextBytes(file);
    Cipher whole = Cipher.getInstance("AES/CTR/NoPadding");
    whole.init(
        Cipher.ENCRYPT_MODE,
        new SecretKeySpec(new RecordKey(1, 2).toArray(), "AES"),
        new IvParameterSpec(new byte[16]));
    byte[] expected = whole.doFinal(file);

    for (int at = 0, length; at < file.length; at += length) {
      length = Math.min(random.nextInt(1, 2_500), file.length - at);
      new FileKey(1, 2).apply(at, file, at, length);
    }
    assertThat(file).isEqualTo(expected);
  }

  private FieldRecord encrypted(String value, String requestId) {
    return new Encrypter(writer)
        .encrypt(
            FieldRecord.of(
                "casualty",
                "C-1",
                Op.SET,
                5,
                requestId,
                List.of(),
                value.getBytes(UTF_8),
                new byte[0]),
            erasable);
  }

  private static Opening opened(FieldRecord record, String key, long timeMillis)
      throws IOException {
    var locked =
        new LockedRecord(
            new RecordId(1, 0, Hash.ZERO),
            record.kind(),
            key,
            timeMillis,
            record.details().protection(),
            null);
    return new RecordOpener(_ -> List.of(new KeyState.Held(record.recordKey())), _ -> Keyring.EMPTY)
        .open(List.of(locked))
        .getFirst();
  }

  private static byte[] hex(String digits) {
    return HexFormat.of().parseHex(digits);
  }
}
