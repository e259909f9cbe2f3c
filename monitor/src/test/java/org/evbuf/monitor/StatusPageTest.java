package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.evbuf.protocol.RunRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.By;
import org.openqa.selenium.interactions.Actions;

@Timeout(60)
class StatusPageTest {
  private Browser browser;
  private StatusPage page;
  private volatile Summary summary;

  @BeforeEach
  void startBrowser() {
    browser = new Browser();
  }

  @AfterEach
  void stop() {
    if (page != null) {
      page.close();
    }
    if (browser != null) {
      browser.close();
    }
  }

  private void open(ModelCluster cluster) throws IOException, InterruptedException {
    summary = cluster.diagnose();
    page =
        new StatusPage(onMove -> () -> summary, NodeEndpointTest.LOOPBACK, NodeEndpointTest.OPEN);
    browser.driver.get(page.url());
    browser.await("#sentence", summary.sentence());
  }

  @Test
  void followsTheClusterAndAdmitsWhenItsServerIsGone() throws Exception {
    ModelCluster cluster = new ModelCluster(5);
    cluster.zoneOf = node -> "<img src=x onerror=alert(" + node + ")>";
    open(cluster);
    assertThat(browser.texts("#rates b")).containsExactly("1,000", "1,000", "0");
    assertThat(browser.texts(".node i")).hasSize(5).contains("<img src=x onerror=alert(3)>");
    assertThat(browser.texts("img")).isEmpty();

    cluster.lacking[17] = 60;
    cluster.leftOut = List.of(new RunRecord.LeftOut(4, 1000, -1), new RunRecord.LeftOut(5, 0, 9));
    cluster.down.add(2);
    cluster.ready = 30_000;
    summary = cluster.diagnose();
    browser.await("#sentence", "subdetector 17 of run 7 is silent");
    assertThat(browser.texts(".lacking")).containsExactly("17");
    assertThat(browser.texts(".left-out")).containsExactly("4");
    assertThat(browser.texts(".node[data-condition=DOWN] b")).containsExactly("buffer2:7400");
    browser.await("#rates .line[d*=L]", "");
    browser.screenshot("page-5-nodes");
    assertThat(browser.errors()).isEmpty();

    page.close();
    browser.await("#sentence", "no news from its server");
    assertThat(browser.texts("#state")).containsExactly("unknown");
  }

  @Test
  void fiveHundredNodesFitOneScreenAndTheTroubledStandOut() throws Exception {
    ModelCluster cluster = new ModelCluster(500);
    cluster.zoneOf = node -> "rack-" + (1 + (node - 1) / 20);
    cluster.ready = 35_000;
    cluster.down.add(137);
    cluster.syncMs.put(402, 240);
    for (int node = 11; node < 500; node += 61) {
      cluster.repairPendingBytes.put(node, 900_000_000L);
    }
    browser.resize(1920, 1080);
    open(cluster);
    assertThat(browser.texts(".node")).hasSize(500);
    assertThat(browser.texts("#node-legend > span"))
        .containsExactly("✕1 down", "S1 slow", "R9 repairing", "489 ok");
    assertThat(browser.texts("#node-trouble li").get(0))
        .isEqualTo("buffer137:7400 in rack-7: down");
    assertThat(browser.texts("#repair").get(0)).contains("8.1 GB to copy");
    new Actions(browser.driver)
        .moveToElement(browser.driver.findElement(By.cssSelector(".node[data-condition=SLOW]")))
        .perform();
    browser.await("#node-detail", "buffer402:7400 in rack-21: slow");
    browser.screenshot("page-500-nodes");
    assertThat(browser.driver.executeScript("return document.body.scrollHeight <= innerHeight"))
        .isEqualTo(true);

    browser.resize(400, 1800);
    browser.screenshot("page-narrow");
    assertThat(browser.driver.executeScript("return document.body.scrollWidth <= innerWidth"))
        .isEqualTo(true);
    assertThat(browser.errors()).isEmpty();
  }
}
