<?xml version="1.0" encoding="UTF-8"?>
<h:html xmlns="http://www.w3.org/2002/xforms" xmlns:h="http://www.w3.org/1999/xhtml"
    xmlns:jr="http://openrosa.org/javarosa" xmlns:orx="http://openrosa.org/xforms"
    xmlns:odk="http://www.opendatakit.org/xforms">
  <h:head>
    <h:title>Delivery</h:title>
    <model>
      <submission odk:client-editable="true"/>
      <instance>
        <data id="delivery" version="1">
          <depot/><waybill/>
          <goods><item/><amount/></goods>
          <geometry/><photo/><remark/><finished/>
          <meta><instanceID/></meta>
        </data>
      </instance>
      <bind nodeset="/data/depot" type="string" required="true()"/>
      <bind nodeset="/data/waybill" type="string"/>
      <bind nodeset="/data/goods/item" type="string" required="true()"/>
      <bind nodeset="/data/goods/amount" type="int" required="true()" constraint=". &gt; 0"/>
      <bind nodeset="/data/geometry" type="geopoint"/>
      <bind nodeset="/data/photo" type="binary" orx:max-pixels="1600"/>
      <bind nodeset="/data/remark" type="string"/>
      <bind nodeset="/data/finished" type="dateTime" jr:preload="timestamp" jr:preloadParams="end"/>
      <bind nodeset="/data/meta/instanceID" type="string" readonly="true()" jr:preload="uid"/>
    </model>
  </h:head>
  <h:body>
    <input ref="/data/depot"><label>Depot that received it, such as depot-3</label></input>
    <input ref="/data/waybill">
      <label>Waybill number</label>
      <hint>Exactly as printed, so that the delivery counts once. Leave it blank if there is none.</hint>
    </input>
    <group ref="/data/goods">
      <label>Goods</label>
      <repeat nodeset="/data/goods">
        <select1 ref="/data/goods/item">
          <label>Item</label>
          <item><label>Water (litres)</label><value>water</value></item>
          <item><label>Rice (kg)</label><value>rice</value></item>
          <item><label>Tarpaulin (sheets)</label><value>tarpaulin</value></item>
          <item><label>Fuel (litres)</label><value>fuel</value></item>
        </select1>
        <input ref="/data/goods/amount"><label>Amount</label></input>
      </repeat>
    </group>
    <input ref="/data/geometry"><label>Place</label></input>
    <upload ref="/data/photo" mediatype="image/*"><label>Photo</label></upload>
    <input ref="/data/remark"><label>Remark</label></input>
  </h:body>
</h:html>
