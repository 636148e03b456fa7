package muster.depot.phone;

/** Ends a request before anything is written, with words that the phone shows. */
final class PhoneRefusal extends RuntimeException {
  private final int status;

  PhoneRefusal(int status, String sentence) {
    super(sentence);
    this.status = status;
  }

  int status() {
    return status;
  }
}
