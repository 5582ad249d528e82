<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.tallystick</groupId>
    <artifactId>tallystick</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>tallystick-checker</artifactId>
  <description>Test code: judges a recorded history against the promises. It shares no code with the system.</description>

  <dependencies>
  </dependencies>
</project>
