<?xml version="1.0" encoding="UTF-8"?>
<h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml"
    xmlns:jr="http://openrosa.org/javarosa" xmlns:orx="http://openrosa.org/xforms"
    xmlns:odk="http://www.opendatakit.org/xforms">
  <h:head>
    <h:title>Road report</h:title>
    <model>
      <submission odk:client-editable="true"/>
      <instance>
        <data id="road" version="1">
          <list_status/><list_minutes/><listed/><list_warning/><warned/><unlisted/><road/><state/>
          <geometry/><photo/><remark/><finished/>
          <meta><instanceID/></meta>
        </data>
      </instance>
      <instance id="roads" src="jr://file-csv/roads.csv"/>
      <bind nodeset="/data/list_status" type="string" calculate="instance('roads')/root/item[position() = 1]/status"/>
      <bind nodeset="/data/list_minutes" type="int" relevant="/data/list_status != ''"
          calculate="int((decimal-date-time(now()) - decimal-date-time(instance('roads')/root/item[position() = 1]/as_of)) * 1440)"/>
      <bind nodeset="/data/listed" type="string" relevant="/data/list_status != ''"/>
      <bind nodeset="/data/list_warning" type="string"
          calculate="join(' ', instance('roads')/root/item[name = /data/listed]/warning)"/>
      <bind nodeset="/data/warned" type="string" readonly="true()" relevant="/data/list_warning != ''"/>
      <bind nodeset="/data/unlisted" type="string" required="true()" relevant="/data/listed = ''"/>
      <bind nodeset="/data/road" type="string" calculate="coalesce(/data/listed, /data/unlisted)"/>
      <bind nodeset="/data/state" type="string" required="true()"/>
      <bind nodeset="/data/geometry" type="geopoint"/>
      <bind nodeset="/data/photo" type="binary" orx:max-pixels="1600"/>
      <bind nodeset="/data/remark" type="string"/>
      <bind nodeset="/data/finished" type="dateTime" jr:preload="timestamp" jr:preloadParams="end"/>
      <bind nodeset="/data/meta/instanceID" type="string" readonly="true()" jr:preload="uid"/>
    </model>
  </h:head>
  <h:body>
    <select1 ref="/data/listed" appearance="autocomplete">
      <label>Which road? Choose none if it is not listed.</label>
      <hint>This list was <output value="/data/list_status"/>, <output value="/data/list_minutes"/> minutes ago.</hint>
      <itemset nodeset="instance('roads')/root/item"><value ref="name"/><label ref="label"/></itemset>
    </select1>
    <input ref="/data/warned"><label>Warning: <output value="/data/list_warning"/></label></input>
    <input ref="/data/unlisted"><label>Name of the road, such as R12</label></input>
    <select1 ref="/data/state">
      <label>State</label>
      <item><label>Open</label><value>open</value></item>
      <item><label>Restricted</label><value>restricted</value></item>
      <item><label>Closed</label><value>closed</value></item>
    </select1>
    <input ref="/data/geometry"><label>Place</label></input>
    <upload ref="/data/photo" mediatype="image/*"><label>Photo</label></upload>
    <input ref="/data/remark"><label>Remark</label></input>
  </h:body>
</h:html>
