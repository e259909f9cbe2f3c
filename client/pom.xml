<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.evbuf</groupId>
    <artifactId>evbuf-parent</artifactId>
    <version>0.18.0</version>
  </parent>
  <artifactId>evbuf-client</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.evbuf</groupId>
      <artifactId>evbuf-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>org.evbuf</groupId>
      <artifactId>evbuf-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
