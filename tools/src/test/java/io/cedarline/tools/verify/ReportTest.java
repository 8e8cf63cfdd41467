package io.cedarline.tools.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.tools.verify.history.Findings;
import io.cedarline.tools.verify.history.Promise;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;

class ReportTest {
  @Test
  void verdictNamesEachPromiseWithoutACheck() {
    Findings findings = new Findings(_ -> {});
    EnumSet.complementOf(EnumSet.of(Promise.EXPIRY, Promise.MAJORITY))
        .forEach(findings::countPassedCheck);
    assertThat(Report.formatVerdict(findings))
        .isEqualTo("PASSED; NOT EXERCISED: [EXPIRY, MAJORITY]");

    findings.countPassedCheck(Promise.EXPIRY);
    findings.countPassedCheck(Promise.MAJORITY);
    assertThat(Report.formatVerdict(findings)).isEqualTo("PASSED");
  }

  @Test
  void failedVerdictNamesThemToo() {
    Findings findings = new Findings(_ -> {});
    EnumSet.complementOf(EnumSet.of(Promise.MAJORITY))
        .forEach(promise -> findings.check(promise, promise != Promise.DURABLE, () -> "lost"));
    assertThat(Report.formatVerdict(findings))
        .isEqualTo("FAILED: 1 violations; NOT EXERCISED: [MAJORITY]");
  }
}
