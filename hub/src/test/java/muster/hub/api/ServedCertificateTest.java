package muster.hub.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import muster.hub.read.ReadLimiter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServedCertificateTest {
  private final Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS);

  @TempDir Path folder;
  private Instant now = start;
  private ApiListener.Tls files;
  private ServedCertificate served;

  @BeforeEach
  void serveOneForTenDays() throws Exception {
    files = new ApiListener.Tls(folder.resolve("api.crt"), folder.resolve("api.key"));
    install(valid(-1, 10));
    served = new ServedCertificate(files, () -> now);
  }

  @Test
  void aRenewalCountsOnceBothFilesAreInPlace() throws Exception {
    X509Bundle next = valid(-1, 20);
    Files.delete(files.certificate());
    assertThat(endAfterReview()).isEqualTo(day(10));
    Files.writeString(files.certificate(), next.getCertificatePEM());
    assertThat(endAfterReview()).isEqualTo(day(10));
    Files.writeString(files.key(), next.getPrivateKeyPEM().substring(0, 60));
    assertThat(endAfterReview()).isEqualTo(day(10));
    install(next);
    assertThat(endAfterReview()).isEqualTo(day(20));
  }

  @Test
  void oneThatIsIssuedAheadWaitsForItsFirstDay() throws Exception {
    install(valid(5, 20));
    assertThat(endAfterReview()).isEqualTo(day(10));
    now = day(5);
    assertThat(endAfterReview()).isEqualTo(day(20));
  }

  @Test
  void healthFailsOnceItHasExpired() {
    var health =
        new HealthRoute(new StartingHub(), ReadLimiter.ofThisMachine(), served, Duration.ZERO);
    assertThat(served.expiry()).isNull();
    now = day(11);
    assertThatThrownBy(health::answer).hasMessageContaining("certificate expired");
  }

  private Instant endAfterReview() {
    served.review();
    return served.get().validUntil();
  }

  private void install(X509Bundle identity) throws Exception {
    Files.writeString(files.certificate(), identity.getCertificatePEM());
    Files.writeString(files.key(), identity.getPrivateKeyPEM());
  }

  private Instant day(int number) {
    return start.plus(Duration.ofDays(number));
  }

  private X509Bundle valid(int fromDay, int toDay) throws Exception {
    return new CertificateBuilder()
        .subject("CN=h0")
        .addSanIpAddress("127.0.0.1")
        .notBefore(day(fromDay))
        .notAfter(day(toDay))
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }
}
