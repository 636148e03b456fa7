import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.crypto.Hash;
import muster.proof.file.ProofFile;

/** Checks a proof file offline, with the artifact `proof` alone. Takes FILE and the cluster id. */
public class CheckProof {
  public static void main(String[] arguments) throws IOException {
    try (InputStream in = Files.newInputStream(Path.of(arguments[0]))) {
      Checker checker = new Checker(Hash.fromHex(arguments[1]));
      // An invalid file throws MalformedException, with the reason.
      Verdict.Valid proof = checker.check(ProofFile.read(in)).orThrow();
      System.out.println("valid, " + proof.label().text() + ", signed by " + proof.hub().name());
    }
  }
}
