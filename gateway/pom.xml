<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.evbuf</groupId>
    <artifactId>evbuf-parent</artifactId>
    <version>0.18.0</version>
  </parent>
  <artifactId>evbuf-gateway</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.evbuf</groupId>
      <artifactId>evbuf-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.evbuf</groupId>
      <artifactId>evbuf-monitor</artifactId>
    </dependency>
    <dependency>
      <groupId>org.evbuf</groupId>
      <artifactId>evbuf-testkit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
