<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.evbuf</groupId>
    <artifactId>evbuf-parent</artifactId>
    <version>0.18.0</version>
  </parent>
  <artifactId>evbuf-warmup</artifactId>

  <dependencies>
    <dependency>
      <groupId>org.evbuf</groupId>
      <artifactId>evbuf-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.evbuf</groupId>
      <artifactId>evbuf-server</artifactId>
    </dependency>
    <dependency>
      <groupId>org.evbuf</groupId>
      <artifactId>evbuf-gateway</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
