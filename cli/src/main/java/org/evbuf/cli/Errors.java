package org.evbuf.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns what went wrong into a message and an exit code. Only our own bugs show a stack trace. */
final class Errors {
  private Errors() {}

  static int ofUsage(ParameterException mistake) {
    CommandLine command = mistake.getCommandLine();
    Output.note(String.valueOf(mistake.getMessage()));
    UnmatchedArgumentException.printSuggestions(mistake, command.getErr());
    System.err.println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
    return Exit.USAGE;
  }

  static int ofRunning(Exception error) throws Exception {
    if (error instanceof EvbufException || error instanceof CompletionException) {
      return ofRefusal(EvbufException.of(error));
    } else if (error instanceof IllegalArgumentException) {
      Output.note(String.valueOf(error.getMessage()));
      return Exit.USAGE;
    } else if (error instanceof UncheckedIOException unchecked) {
      Output.note(describe(Objects.requireNonNull(unchecked.getCause())));
    } else if (error instanceof IOException || error instanceof Failure) {
      Output.note(describe(error));
    } else {
      throw error;
    }
    return Exit.FAILED;
  }

  private static int ofRefusal(EvbufException refusal) {
    Answer answer = refusal.answer();
    Output.note(answer + (refusal.detail().isEmpty() ? "" : ": " + refusal.detail()));
    System.err.println(answer.advice());
    return answer == Answer.UNKNOWN ? Exit.IN_DOUBT : Exit.FAILED;
  }

  /** The commonest file errors have only the file's name for a message. */
  private static String describe(Exception error) {
    if (error instanceof FileSystemException file && file.getReason() == null) {
      if (error instanceof NoSuchFileException) {
        return file.getFile() + ": no such file or folder";
      } else if (error instanceof AccessDeniedException) {
        return file.getFile() + ": permission denied";
      } else if (error instanceof FileAlreadyExistsException) {
        return file.getFile() + ": a file is in the way";
      }
      return error.toString();
    }
    return Objects.requireNonNullElse(error.getMessage(), error.toString());
  }
}
