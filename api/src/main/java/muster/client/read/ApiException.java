package muster.client.read;

import java.io.IOException;

/** A hub's refusal of a request. The message names the cause and the way out. */
public final class ApiException extends IOException {
  private final int httpStatus;

  public ApiException(int httpStatus, String message) {
    super(message);
    this.httpStatus = httpStatus;
  }

  public static ApiException badRequest(String message) {
    return new ApiException(400, message);
  }

  public int httpStatus() {
    return httpStatus;
  }

  /** Throws this again, unless it is the refusal that the caller expects. */
  public void rethrowUnless(int expectedStatus) throws ApiException {
    if (httpStatus != expectedStatus) {
      throw this;
    }
  }
}
